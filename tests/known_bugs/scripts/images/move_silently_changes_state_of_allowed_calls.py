"""Nine kinds of state that allowed system calls create are neither carried nor refused. Needs gcc.

Each case is a pair of functions in state_server.c, and has a cause of its own.
"""

from images_support import report_state_differences

report_state_differences(
    {
        "disarmed_epoll_entry": "0 events",
        "deleted_timer": None,  # Linux 6.13 and later drop the signal of a deleted timer.
        "pending_sigcont": "signal 18",
        "child_group": "setpgid: Success",
        "packet_pipe": "one",
        "corked_datagram": "header body",
        "udp_bind_order": "socket 0",
        "sigio_descriptor": "si_fd is the pipe",
        "mapped_flock": "locked",
    }
)
