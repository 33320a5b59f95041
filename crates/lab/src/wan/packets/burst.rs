//! A burst is consecutive packets of one flow, as the kernel hands them over with segmentation offload: one
//! header, and up to 64 KiB of payload that a network card would cut to the MTU.
//!
//! The shaper delays or drops each packet by itself, and yet needs only one system call for each run of packets
//! that stays together.

use std::net::Ipv4Addr;
use std::ops::Range;

use bytes::Bytes;

/// A TUN device with offload puts a `virtio_net_hdr` before each IP packet. These offsets count from the start of
/// that.
const GSO_TYPE: usize = 1;
const GSO_SIZE: usize = 4;
const IP: usize = 10;
const IP_LENGTH: usize = IP + 2;
const IP_CHECKSUM: usize = IP + 10;
const IP_DESTINATION: usize = IP + 16;

const GSO_NONE: u8 = 0;
const GSO_TCP: u8 = 1;
const GSO_UDP: u8 = 5;
const GSO_ECN_FLAG: u8 = 0x80;

/// Offsets into a TCP or UDP header.
const TCP_SEQUENCE: usize = 4;
const TCP_HEADER_WORDS: usize = 12;
const TCP_FLAGS: usize = 13;
const UDP_LENGTH: usize = 4;
const UDP_HEADER_BYTES: usize = 8;

/// The TCP flags that only a burst's first packet keeps, and those that only its last keeps.
const CWR: u8 = 0x80;
const FIN_AND_PSH: u8 = 0x09;

/// The most that one read of a device can give.
pub const READ_BYTES: usize = IP + u16::MAX as usize;

#[derive(Clone, Debug)]
pub struct Burst {
    /// All the bytes of one read. The parts of a burst share them.
    bytes: Bytes,
    /// Where the payload begins.
    payload_at: usize,
    /// The payload of each packet but the last.
    segment_bytes: usize,
    /// Which packets of `bytes` this part holds.
    packets: Range<usize>,
}

impl Burst {
    /// `None` for anything but IPv4.
    pub fn parse(bytes: Bytes) -> Option<Self> {
        if bytes.len() < IP_DESTINATION + 4 || bytes[IP] >> 4 != 4 {
            return None;
        }
        let transport = transport_at(&bytes);
        let payload_at = match bytes[GSO_TYPE] & !GSO_ECN_FLAG {
            GSO_NONE => {
                return Some(Self { payload_at: IP, segment_bytes: bytes.len(), packets: 0..1, bytes });
            }
            GSO_TCP => transport + 4 * usize::from(bytes.get(transport + TCP_HEADER_WORDS)? >> 4),
            GSO_UDP => transport + UDP_HEADER_BYTES,
            _ => return None,
        };
        let segment_bytes = usize::from(u16::from_ne_bytes([bytes[GSO_SIZE], bytes[GSO_SIZE + 1]])).max(1);
        let packets = 0..bytes.len().checked_sub(payload_at)?.div_ceil(segment_bytes);
        Some(Self { bytes, payload_at, segment_bytes, packets })
    }

    pub fn destination(&self) -> Ipv4Addr {
        Ipv4Addr::from(std::array::from_fn::<u8, 4, _>(|at| self.bytes[IP_DESTINATION + at]))
    }

    /// The packets' numbers within the burst that was read.
    pub fn packets(&self) -> Range<usize> {
        self.packets.clone()
    }

    pub fn part(&self, packets: Range<usize>) -> Self {
        Self { packets, ..self.clone() }
    }

    /// The size of these packets on a link, each with its own IP and transport headers.
    pub fn wire_bytes(&self, packets: Range<usize>) -> usize {
        packets.len() * (self.payload_at - IP) + self.payload_range(packets).len()
    }

    /// What to write to a device: `header`, which this fills, followed by the bytes returned.
    ///
    /// The transport checksum stays unfinished, as the sender's kernel left it. The receiver's kernel does not
    /// check a packet that is marked so.
    pub fn encode(&self, header: &mut Vec<u8>) -> &[u8] {
        header.clear();
        let payload = self.payload_range(self.packets());
        let (skipped, is_last) = (payload.start - self.payload_at, payload.end == self.bytes.len());
        if skipped == 0 && is_last {
            return &self.bytes;
        }
        header.extend_from_slice(&self.bytes[..self.payload_at]);
        let transport = transport_at(header);
        put_u16(header, IP_LENGTH, self.payload_at - IP + payload.len());
        put_u16(header, IP_CHECKSUM, 0);
        let checksum = !tun_rs::checksum(&header[IP..transport], 0);
        put_u16(header, IP_CHECKSUM, checksum.into());
        if header[GSO_TYPE] == GSO_UDP {
            put_u16(header, transport + UDP_LENGTH, UDP_HEADER_BYTES + payload.len());
        } else {
            let sequence =
                header[transport + TCP_SEQUENCE..].first_chunk_mut().expect("a TCP header has 20 bytes");
            *sequence = u32::from_be_bytes(*sequence).wrapping_add(skipped as u32).to_be_bytes();
            if skipped > 0 {
                header[transport + TCP_FLAGS] &= !CWR;
            }
            if !is_last {
                header[transport + TCP_FLAGS] &= !FIN_AND_PSH;
            }
        }
        if self.packets.len() == 1 {
            header[GSO_TYPE] = GSO_NONE;
        }
        &self.bytes[payload]
    }

    fn payload_range(&self, packets: Range<usize>) -> Range<usize> {
        let start_of = |packet| self.bytes.len().min(self.payload_at + packet * self.segment_bytes);
        start_of(packets.start)..start_of(packets.end)
    }
}

fn transport_at(bytes: &[u8]) -> usize {
    IP + 4 * usize::from(bytes[IP] & 0x0f)
}

fn put_u16(bytes: &mut [u8], at: usize, value: usize) {
    bytes[at..at + 2].copy_from_slice(&(value as u16).to_be_bytes());
}

#[cfg(test)]
impl Burst {
    /// TCP with 40 bytes of headers and segments of 1,460, from sequence number 2^32 - 1, with CWR, PSH and FIN set.
    pub fn tcp(to: Ipv4Addr, payload: &[u8]) -> Self {
        let mut header = [0; IP + 40];
        (header[GSO_TYPE], header[IP]) = (GSO_TCP, 0x45);
        header[GSO_SIZE..][..2].copy_from_slice(&1460u16.to_ne_bytes());
        header[IP_DESTINATION..][..4].copy_from_slice(&to.octets());
        let tcp = &mut header[IP + 20..];
        tcp[TCP_SEQUENCE..][..4].fill(0xff);
        (tcp[TCP_HEADER_WORDS], tcp[TCP_FLAGS]) = (0x50, CWR | FIN_AND_PSH);
        Self::parse([&header, payload].concat().into()).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_has_the_headers_that_a_network_card_would_give_it() {
        let payload: Vec<u8> = (0..5000).map(|at| (at % 251) as u8).collect();
        let burst = Burst::tcp(Ipv4Addr::LOCALHOST, &payload);
        assert_eq!((burst.packets(), burst.wire_bytes(0..4)), (0..4, 5160));
        for (packets, bytes, sequence, flags) in [
            (0..1, 0..1460, u32::MAX, CWR),
            (1..3, 1460..4380, 1459, 0),
            (3..4, 4380..5000, 4379, FIN_AND_PSH),
        ] {
            let (part, mut header) = (burst.part(packets), Vec::new());
            assert_eq!(part.encode(&mut header), &payload[bytes.clone()]);
            let (ip, tcp) = header[IP..].split_at(20);
            assert_eq!(ip[2..4], (40 + bytes.len() as u16).to_be_bytes());
            assert_eq!(tun_rs::checksum(ip, 0), 0xffff);
            assert_eq!((&tcp[4..8], tcp[TCP_FLAGS]), (&sequence.to_be_bytes()[..], flags));
        }
    }
}
