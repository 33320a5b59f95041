//! `keel doctor --link`: the loss and bandwidth between two machines, and the load that those allow.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_net::probe::{self, DATAGRAM_BYTES, Flow, Loss, Responder};
use serde_json::json;

use super::status::NEEDS_ATTENTION;
use super::words;

/// Anyone who reaches the port can fill the link, so a forgotten listener must end by itself.
const LISTEN_FOR: Duration = Duration::from_secs(600);

/// The number of TCP streams that Keel uses for a large file.
const STREAMS: usize = 8;

/// The datagrams use at most this share of the link, so that they do not cause queueing themselves.
const DATAGRAM_SHARE: f64 = 0.25;
const MOST_DATAGRAMS_PER_S: f64 = 4000.0;

/// A save of 4 KiB is four packets. So at this rate of loss, more than one save in a hundred needs a
/// retransmission.
const HIGH_LOSS: f64 = 0.003;

/// The size of a 4 KiB save in a leader's proposal, with its request and signature.
const SMALL_SAVE_BYTES: f64 = 4096.0 + 400.0;

/// What was measured of a network path. Rates are in bytes a second.
struct Path {
    one_stream_out: f64,
    out: f64,
    back: f64,
    loss: Loss,
}

pub async fn listen(address: &str) -> Result<ExitCode> {
    let responder = Responder::bind(address)
        .with_context(|| format!("cannot listen on {address}; choose a port that no server is using"))?;
    let (address, minutes) = (responder.address()?, LISTEN_FOR.as_secs() / 60);
    responder.start();
    say!("listening on {address} for {minutes} minutes; run `keel doctor --link` at another site");
    tokio::time::sleep(LISTEN_FOR).await;
    Ok(ExitCode::SUCCESS)
}

pub async fn measure(address: &str, each: Duration, as_json: bool) -> Result<ExitCode> {
    let far_end = address.to_owned();
    let path = tokio::task::spawn_blocking(move || Path::measure(&far_end, each)).await?;
    let path = path
        .with_context(|| format!("cannot measure the link to {address}; run `keel doctor --listen` there"))?;
    let problems = path.problems();
    if as_json {
        say!("{}", path.json(&problems));
    } else {
        say!("{}", words::columns(&["MEASURED", "OUT", "BACK"], path.measured().into_iter()));
        say!(
            "\nIf this is the narrowest way out of this site, the rings that are led here can save at most:"
        );
        say!("{}", words::columns(&["FAULTS", "IN ALL", "SAVES OF 4 KiB"], path.loads()));
        problems.iter().for_each(|problem| say!("\n{problem}"));
    }
    Ok(ExitCode::from(if problems.is_empty() { 0 } else { NEEDS_ATTENTION }))
}

impl Path {
    fn measure(address: &str, each: Duration) -> std::io::Result<Self> {
        let one_stream_out = probe::rate(address, 1, Flow::Up, each)?;
        let back = probe::rate(address, STREAMS, Flow::Down, each)?;
        // An upload ends only when the link's queue is empty again, so it goes right before the measurement of
        // loss.
        let out = probe::rate(address, STREAMS, Flow::Up, each)?;
        let per_s = (DATAGRAM_SHARE * out.min(back) / DATAGRAM_BYTES as f64).min(MOST_DATAGRAMS_PER_S);
        let loss = probe::loss(address, ((per_s * each.as_secs_f64()) as u32).max(1), each)?;
        Ok(Self { one_stream_out, out, back, loss })
    }

    /// The most that a leader here can save. It sends each byte of a small save to the 3f other members, over one
    /// connection to each.
    fn saved_bytes_per_s(&self, faults: u8) -> f64 {
        (self.out / f64::from(3 * faults)).min(self.one_stream_out)
    }

    fn problems(&self) -> Vec<&'static str> {
        let loss = match self.loss.shares() {
            None => Some("No UDP came back, so the loss is unknown. Open the port for UDP too."),
            Some([out, back]) if out.max(back) >= HIGH_LOSS => Some(
                "This much loss will make the slowest saves wait whole round trips longer. Have the path looked at.",
            ),
            Some(_) => None,
        };
        let no_bbr = "This user may not use BBR, so any loss lowers these rates. See \"Allow BBR\" in docs/run/set-up.md.";
        loss.into_iter().chain((probe::congestion_control() != "BBR").then_some(no_bbr)).collect()
    }

    fn measured(&self) -> [Vec<String>; 3] {
        let mbit_s = |bytes_per_s: f64| format!("{:.0} Mbit/s", bytes_per_s * 8.0 / 1e6);
        let percent = |share: f64| format!("{:.2}%", 100.0 * share);
        let [lost_out, lost_back] =
            self.loss.shares().map_or(["-", "-"].map(String::from), |all| all.map(percent));
        [
            vec!["1 TCP stream".into(), mbit_s(self.one_stream_out), "-".into()],
            vec![format!("{STREAMS} TCP streams"), mbit_s(self.out), mbit_s(self.back)],
            vec![format!("lost, of {} packets", self.loss.sent), lost_out, lost_back],
        ]
    }

    fn loads(&self) -> impl Iterator<Item = Vec<String>> {
        (1..=3).map(|faults| {
            let bytes_per_s = self.saved_bytes_per_s(faults);
            let saves = format!("{:.0} a second", bytes_per_s / SMALL_SAVE_BYTES);
            vec![format!("f = {faults}"), format!("{:.1} MB/s", bytes_per_s / 1e6), saves]
        })
    }

    fn json(&self, problems: &[&str]) -> serde_json::Value {
        let load = |faults| json!({ "faults": faults, "saved_bytes_per_s": self.saved_bytes_per_s(faults) });
        json!({
            "one_stream_out_bytes_per_s": self.one_stream_out,
            "out_bytes_per_s": self.out,
            "back_bytes_per_s": self.back,
            "packets": self.loss.sent,
            "share_lost_out": self.loss.shares().map(|[out, _]| out),
            "share_lost_back": self.loss.shares().map(|[_, back]| back),
            "at_most": Vec::from_iter((1..=3).map(load)),
            "problems": problems,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_is_bound_by_the_whole_link_or_by_one_connection_and_high_loss_is_a_problem() {
        let loss = Loss { sent: 1000, arrived: 1000, returned: 990 };
        let path = Path { one_stream_out: 15e6, out: 60e6, back: 60e6, loss };
        assert_eq!([1, 2].map(|faults| path.saved_bytes_per_s(faults)), [15e6, 10e6]);
        assert!(path.problems()[0].contains("This much loss"));
    }
}
