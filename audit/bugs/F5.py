#!/usr/bin/env python3
# marks: strict
"""Names change on their way through XML: a listing shows an object that is not there, and a bulk delete deletes another object.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
from gateway import end, run_inside, s3

run_inside("keel", "demo")

from xml.etree import ElementTree

def listed():
    return [key.text for key in ElementTree.fromstring(s3("GET", "/names")[1]).iterfind(".//{*}Key")]

# macOS puts a file named "Icon\r" in each folder that has its own icon.
assert s3("PUT", "/names")[0] == 200 and s3("PUT", "/names/Icon\r", body=b"icon")[0] == 200
[name] = listed()
print(f"saved 'Icon\\r'; the listing has {name!r}, and a GET of that says", s3("GET", "/names/" + name)[0])

for key in ("report", "report&notes"):
    assert s3("PUT", "/names/" + key, body=b"data")[0] == 200
request = b"<Delete><Object><Key>report<![CDATA[&notes]]></Key></Object></Delete>"
assert ElementTree.fromstring(request).findtext(".//Key") == "report&notes"
status = s3("POST", "/names", {"delete": ""}, request)[0]
print(f"a bulk delete of 'report&notes' says {status}, and leaves", listed())
end(name != "Icon\r" or "report" not in listed())
