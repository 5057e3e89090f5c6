/* Varies the socket options of links without a rebuild. See journal/gateway-cost.md.
 *
 *   cc -shared -fPIC -o /tmp/preload.so experiments/gateway-options/preload.c
 *   LD_PRELOAD=/tmp/preload.so LINK_CONGESTION=cubic splice bench peers --proxies splice
 *
 * LINK_CONGESTION=NAME selects the congestion control, LINK_DEFAULT_TIMERS=1 keeps the kernel's
 * retransmission and delayed-ACK timers, and LINK_NO_UNSENT_LIMIT=1 omits TCP_NOTSENT_LOWAT. */
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { RTO_MIN_US = 45, DELACK_MAX_US = 46 };

int setsockopt(int socket, int level, int option, const void *value, socklen_t value_length) {
    /* Only links set TCP_NOTSENT_LOWAT. */
    if (level == IPPROTO_TCP && option == TCP_NOTSENT_LOWAT) {
        const char *name = getenv("LINK_CONGESTION");
        if (name) syscall(SYS_setsockopt, socket, level, TCP_CONGESTION, name, strlen(name));
        if (getenv("LINK_NO_UNSENT_LIMIT")) return 0;
    }
    int is_timer = level == IPPROTO_TCP && (option == RTO_MIN_US || option == DELACK_MAX_US);
    if (is_timer && getenv("LINK_DEFAULT_TIMERS")) return 0;
    return syscall(SYS_setsockopt, socket, level, option, value, value_length);
}
