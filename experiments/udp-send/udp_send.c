// Measures the CPU time of one 200-byte UDP packet on loopback, by system call and options.
// See journal/quic-cost.md.
//
//   cc -O2 udp_send.c -o udp_send && ./udp_send
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <stdio.h>
#include <time.h>

enum { CLIENT_COUNT = 960, BATCH_SIZE = 32, ROUND_COUNT = 100, PACKET_SIZE = 200 };

static int clients[CLIENT_COUNT];
static struct sockaddr_in addresses[CLIENT_COUNT];
static char packet[PACKET_SIZE];

static double get_cpu_time_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int bind_socket(struct sockaddr_in *address) {
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    socklen_t size = sizeof *address;
    *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    if (bind(descriptor, address, size) || getsockname(descriptor, address, &size)) err(1, "bind");
    return descriptor;
}

static void measure_sends(int server, int batch_size, int has_ecn) {
    static struct mmsghdr messages[CLIENT_COUNT];
    struct iovec slice = {packet, PACKET_SIZE};
    struct {
        size_t size;
        int level, type, value;
    } ecn = {CMSG_LEN(sizeof(int)), IPPROTO_IP, IP_TOS, 2};
    for (int index = 0; index < CLIENT_COUNT; index++)
        messages[index].msg_hdr = (struct msghdr){
            &addresses[index], sizeof *addresses, &slice, 1, &ecn, has_ecn ? sizeof ecn : 0};
    double send_us = 0, receive_us = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
        double start = get_cpu_time_us();
        for (int index = 0; index < CLIENT_COUNT; index += batch_size)
            if ((batch_size == 1 ? sendmsg(server, &messages[index].msg_hdr, 0)
                                 : sendmmsg(server, &messages[index], batch_size, 0)) < 0)
                err(1, "send");
        double middle = get_cpu_time_us();
        for (int index = 0; index < CLIENT_COUNT; index++)
            recv(clients[index], packet, PACKET_SIZE, 0);
        send_us += middle - start;
        receive_us += get_cpu_time_us() - middle;
    }
    printf("batch %2d, ECN %d: send %.2f us, receive %.2f us\n", batch_size, has_ecn,
           send_us / ROUND_COUNT / CLIENT_COUNT, receive_us / ROUND_COUNT / CLIENT_COUNT);
}

int main(void) {
    struct sockaddr_in server_address;
    int server = bind_socket(&server_address), mode = IP_PMTUDISC_PROBE;
    setsockopt(server, IPPROTO_IP, IP_MTU_DISCOVER, &mode, sizeof mode);
    for (int index = 0; index < CLIENT_COUNT; index++)
        clients[index] = bind_socket(&addresses[index]);
    for (int repeat = 0; repeat < 3; repeat++) {
        measure_sends(server, 1, 1);
        measure_sends(server, BATCH_SIZE, 1);
        measure_sends(server, BATCH_SIZE, 0);
    }
}
