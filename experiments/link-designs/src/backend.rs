//! The service logic, behind the prototypes, HAProxy, and the product's SDK.
use crate::{net::*, *};
use splice_sdk::{Context, StreamId};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    time::Duration,
};

/// A destination: peer index and stream for the prototypes, or the SDK's stream id.
type Route = u64;
struct Member {
    route: Route,
    client: u64,
    next_input: u64,
    next_output: u64,
    input_latency_ns: u64,
}
struct Room {
    member_indexes: Vec<usize>,
    interval_ns: u64,
    end_ns: u64,
    is_chat: bool,
}
struct Logic {
    members: Vec<Member>,
    member_indexes: HashMap<u64, usize>,
    services: HashMap<u64, Vec<usize>>,
    rooms: Vec<Room>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    random: Random,
}
impl Logic {
    fn new() -> Self {
        Self {
            members: vec![],
            member_indexes: HashMap::new(),
            services: HashMap::new(),
            rooms: vec![],
            timers: BinaryHeap::new(),
            random: Random(get_time_ns()),
        }
    }
    fn handle_message(
        &mut self,
        route: Route,
        bytes: &[u8],
        send_message: &mut impl FnMut(&[Route], &[u8]),
    ) {
        let [kind, client, sequence, due_ns, service, end_ns, interval_ns, options] =
            decode_message(bytes);
        let index = *self.member_indexes.entry(client).or_insert_with(|| {
            self.services.entry(service).or_default().push(self.members.len());
            self.members.push(Member {
                route,
                client,
                next_input: 0,
                next_output: 0,
                input_latency_ns: 0,
            });
            self.members.len() - 1
        });
        let member = &mut self.members[index];
        assert_eq!((member.route, member.next_input), (route, sequence));
        member.next_input += 1;
        match kind {
            ECHO => {
                send_message(
                    &[route],
                    &encode_message([ECHO, client, member.next_output, due_ns, 0, 0, 0, 0]),
                );
                member.next_output += 1;
            }
            INPUT => {
                member.input_latency_ns =
                    member.input_latency_ns.max(get_time_ns().saturating_sub(due_ns))
            }
            _ => {
                if self.timers.is_empty() {
                    self.rooms.clear();
                }
                let (gateway_count, is_chat, is_synchronous, shared_phase) =
                    (options >> 8, options & 1 != 0, options & 2 != 0, self.random.draw_uniform());
                let mut remaining = &self.services[&service][..];
                remaining.iter().for_each(|&index| self.members[index].input_latency_ns = 0);
                while !remaining.is_empty() {
                    // The members of a room of 10 that entered through this one of `gateway_count` gateways.
                    let local_count = (0..10)
                        .filter(|_| self.random.draw_uniform() * (gateway_count as f64) < 1.0)
                        .count()
                        .min(remaining.len());
                    if local_count == 0 {
                        continue;
                    }
                    let phase = if is_synchronous {
                        shared_phase
                    } else if is_chat {
                        self.random.draw_exponential()
                    } else {
                        self.random.draw_uniform()
                    };
                    let first_ns = due_ns + (phase * interval_ns as f64) as u64;
                    if first_ns < end_ns {
                        self.timers.push(Reverse((first_ns, self.rooms.len())));
                    }
                    self.rooms.push(Room {
                        member_indexes: remaining.split_off(..local_count).unwrap().to_vec(),
                        interval_ns,
                        end_ns,
                        is_chat,
                    });
                }
            }
        }
    }
    fn run_timers(&mut self, send_message: &mut impl FnMut(&[Route], &[u8])) {
        let now = get_time_ns();
        while let Some(&Reverse((due_ns, room_index))) =
            self.timers.peek().filter(|timer| timer.0.0 <= now)
        {
            self.timers.pop();
            let room = &self.rooms[room_index];
            if room.is_chat {
                let routes: Vec<_> =
                    room.member_indexes.iter().map(|&index| self.members[index].route).collect();
                send_message(&routes, &encode_message([BROADCAST, 0, 0, due_ns, 0, 0, 0, 0]));
            } else {
                for &index in &room.member_indexes {
                    let member = &mut self.members[index];
                    send_message(
                        &[member.route],
                        &encode_message([
                            TICK,
                            member.client,
                            member.next_output,
                            due_ns,
                            std::mem::take(&mut member.input_latency_ns),
                            0,
                            0,
                            0,
                        ]),
                    );
                    member.next_output += 1;
                }
            }
            let next_ns = due_ns
                + (room.interval_ns as f64
                    * if room.is_chat { self.random.draw_exponential() } else { 1.0 })
                    as u64;
            if next_ns < room.end_ns {
                self.timers.push(Reverse((next_ns, room_index)));
            }
        }
    }
}

pub fn run_backend() {
    let (client_count, service_count, link_kind) =
        (get_setting("CLIENTS", 0), get_setting("SERVICES", 0), get_text("LINK"));
    let cores = generator::list_cores();
    let mut nets: Vec<_> = cores.iter().map(|_| Net::new()).collect();
    let is_framed = link_kind != "none";
    if link_kind == "tcp" || !is_framed {
        for (service, peer) in
            accept_peers(29000, if is_framed { service_count } else { client_count }, is_framed)
        {
            nets[service % cores.len()].add_peer(peer);
        }
    } else {
        for service in 0..service_count {
            let net = &mut nets[service % cores.len()];
            let socket = net.add_udp_socket(get_private_address(service));
            net.add_datagram_peer(socket, (client_count + service) as u32, PRIVATE_ADDRESS, false);
        }
        println!("listening");
    }
    let turn_ns = get_setting("TURN_US", 0) as u64 * 1000;
    std::thread::scope(|scope| {
        for (mut net, core) in nets.into_iter().zip(cores) {
            scope.spawn(move || {
                generator::pin_thread(core);
                net.start_polling(false);
                let (mut inbox, mut logic, mut partials, mut active_ns, mut flush_ns) =
                    (Inbox::default(), Logic::new(), vec![vec![]; net.peers.len()], 0, 0);
                let prefix_len = if is_framed { 4 } else { 0 };
                loop {
                    net.poll_input(
                        if net.now < active_ns + 20_000_000 { 0 } else { 1_000_000_000 },
                        &mut inbox,
                    );
                    if !inbox.parts.is_empty() || !logic.timers.is_empty() {
                        active_ns = net.now;
                    }
                    let mut send_message = |routes: &[Route], message: &[u8]| {
                        routes.iter().for_each(|route| {
                            net.queue_output(
                                (route >> 32) as u32,
                                [&route.to_le_bytes()[..prefix_len], message],
                            )
                        })
                    };
                    for (index, range) in inbox.parts.drain(..) {
                        split_messages(
                            &mut partials[index as usize],
                            &inbox.bytes[range],
                            prefix_len + MESSAGE_LEN,
                            |frame| {
                                let stream = if is_framed {
                                    u32::from_le_bytes(frame[..4].try_into().unwrap())
                                } else {
                                    0
                                };
                                logic.handle_message(
                                    (index as u64) << 32 | stream as u64,
                                    &frame[prefix_len..],
                                    &mut send_message,
                                )
                            },
                        );
                    }
                    logic.run_timers(&mut send_message);
                    if net.now >= flush_ns + turn_ns {
                        flush_ns = net.now;
                        net.flush_output();
                    }
                }
            });
        }
    });
}

struct SdkService {
    logic: Logic,
    partials: HashMap<u64, Vec<u8>>,
    armed_ns: u64,
}
fn send_with_sdk(context: &mut Context, routes: &[Route], message: &[u8]) {
    match routes {
        &[route] => _ = context.send(StreamId(route), message),
        _ => {
            _ = context.broadcast(
                &routes.iter().map(|&route| StreamId(route)).collect::<Vec<_>>(),
                message,
            )
        }
    }
}
impl SdkService {
    fn arm_timer(&mut self, context: &mut Context) {
        if let Some(&Reverse((due_ns, _))) =
            self.logic.timers.peek().filter(|timer| timer.0.0 != self.armed_ns)
        {
            self.armed_ns = due_ns;
            context.set_timer(0, Duration::from_nanos(due_ns.saturating_sub(get_time_ns())));
        }
    }
}
impl splice_sdk::Service for SdkService {
    fn snapshot(&mut self) -> splice_sdk::Result<Vec<u8>> {
        Err("this service does not move".into())
    }
    fn restore(&mut self, _: &[u8]) -> splice_sdk::Result {
        Err("this service does not move".into())
    }
    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        split_messages(self.partials.entry(stream.0).or_default(), data, MESSAGE_LEN, |message| {
            self.logic.handle_message(stream.0, message, &mut |routes, message| {
                send_with_sdk(context, routes, message)
            })
        });
        self.arm_timer(context);
    }
    fn handle_timer(&mut self, context: &mut Context, _: u64) {
        self.armed_ns = 0;
        self.logic.run_timers(&mut |routes, message| send_with_sdk(context, routes, message));
        self.arm_timer(context);
    }
}
pub fn run_service() {
    let mut options = splice_sdk::Options::default();
    if get_setting("UNBATCHED", 0) == 1 {
        options.max_batching_delay = Duration::ZERO;
    }
    splice_sdk::Runtime::new(options)
        .unwrap()
        .run(SdkService { logic: Logic::new(), partials: HashMap::new(), armed_ns: 0 })
        .unwrap();
}
