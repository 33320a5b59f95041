# `cargo xtask dist` fills this in, and packs files that it has laid out already.
%global __os_install_post %{nil}
%global debug_package %{nil}
%global _build_id_links none
%global _binary_payload w6.xzdio
%global _buildhost keel.example
%global use_source_date_epoch_as_buildtime 1
%global clamp_mtime_to_source_date_epoch 1

Name: keel
Version: @version@
Release: 1
Summary: File store that labs share without trusting each other's servers
License: Apache-2.0
AutoReqProv: no
Requires: glibc >= @glibc@
Requires(post): /bin/sh, /usr/sbin/useradd
Recommends: fuse3

%description
Keel keeps each file at several sites, which order its updates by Byzantine
agreement and sign the result. The client verifies every answer.

This package has the one program that is the client, the server, the S3
gateway and the web site. It starts no service until one is enabled.

%install
cp -a %{files_from}/. %{buildroot}

%post
set -- configure
@postinst@

%preun
if [ "$1" = 0 ] && [ -d /run/systemd/system ]; then
    systemctl disable --now keel.service keel-gateway@s3.service keel-gateway@status.service keel-gateway@web.service || true
fi

%files
/usr/bin/keel
/usr/lib/systemd/system/keel*
/usr/lib/systemd/user/keel*
/usr/share/bash-completion/completions/keel
/usr/share/fish/vendor_completions.d/keel.fish
/usr/share/zsh/site-functions/_keel
%doc /usr/share/man/man1/keel*
%doc /usr/share/doc/keel
%dir /etc/keel
%config(noreplace) /etc/keel/*.conf
