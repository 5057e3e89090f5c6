//! The allowlist of system calls.
//!
//! A call belongs here only if all state that it can create is carried by an image, or is found and
//! refused by a scan of `/proc`. Every other call still runs, but is reported to the
//! [monitor](super::monitor), which refuses later moves by the call's name, or
//! records the [paths that it writes](super::writes).

use syscalls::Sysno::{self, *};

use super::writes::WRITE_FLAGS;
use crate::engine::descriptors::options::{DENIED_OPTIONS, FREQUENT_OPTIONS, STATELESS_OPTIONS};

#[derive(Clone, Copy)]
pub enum Action {
    Allow,
    Report,
    /// Fails with the `errno` of a kernel that lacks the feature, so that the program falls back.
    Deny(i32),
}

/// Holds if the low 32 bits of an argument, masked, equal `value`.
pub struct Condition {
    pub argument_index: u32,
    pub mask: u32,
    pub value: u32,
}

pub struct CallRules {
    pub call: Sysno,
    /// The first case whose conditions all hold decides.
    pub cases: Vec<(Vec<Condition>, Action)>,
    pub default: Action,
}

#[rustfmt::skip]
pub const ALLOWED_CALLS: &[Sysno] = &[
    // Descriptors. The scan refuses the kinds that cannot move. `dup2` and `dup3` are reported,
    // because another thread may be blocked on the descriptor that they replace.
    read, write, readv, writev, pread64, pwrite64, preadv, pwritev, preadv2, pwritev2, lseek, close,
    close_range, dup, pipe, pipe2, sendfile, splice, tee, vmsplice, copy_file_range,
    poll, ppoll, select, pselect6, epoll_create, epoll_create1, epoll_ctl, epoll_wait, epoll_pwait,
    epoll_pwait2, eventfd, eventfd2, signalfd, signalfd4, timerfd_create, timerfd_settime,
    timerfd_gettime, inotify_init, inotify_init1,  inotify_rm_watch,
    fanotify_init, fanotify_mark, memfd_create, memfd_secret, pidfd_open, pidfd_getfd,
    perf_event_open, flock, landlock_create_ruleset, landlock_add_rule,
    // Sockets.
    socketpair, listen, accept, accept4, connect, shutdown, getsockname, getpeername,
    getsockopt, sendto, recvfrom, sendmsg, recvmsg, sendmmsg, recvmmsg,
    // Reading the file system.
    stat, fstat, lstat, newfstatat, statx, statfs, fstatfs, ustat, access, faccessat, faccessat2,
    readlink, readlinkat, getdents, getdents64, getxattr, lgetxattr, fgetxattr, getxattrat,
    listxattr, llistxattr, flistxattr, listxattrat, name_to_handle_at, statmount, listmount,
    readahead, fadvise64, cachestat, sync, syncfs, fsync, fdatasync, sync_file_range,
    // Writing through a descriptor, whose `open` was reported.
    ftruncate, fallocate,
    // Memory. The scan refuses unknown mapping flags.
    munmap, mremap, mprotect, brk, msync, mincore, mlock, mlock2, munlock, munlockall,
    pkey_alloc, pkey_free, pkey_mprotect, membarrier, get_mempolicy, set_mempolicy, move_pages, process_vm_readv,
    process_vm_writev,
    // System V IPC. `semop` is reported, because its flags are in memory.
    shmget, shmat, shmdt, shmctl, semget, semctl, msgget, msgsnd, msgrcv, msgctl,
    // Processes and threads.
    fork, vfork, execve, execveat, exit, exit_group, wait4, waitid, getpid, gettid, getppid,
    getpgid, getpgrp, setpgid, getsid, setsid, set_tid_address, set_robust_list, get_robust_list,
    rseq, futex, futex_waitv, futex_wake, futex_wait, futex_requeue, getcwd, chdir, fchdir, chroot,
    umask, personality, getrlimit, setrlimit, prlimit64, getrusage, times, kcmp,
    // Credentials.
    getuid, geteuid, getresuid, getgid, getegid, getresgid, getgroups, setuid, setreuid, setresuid,
    setfsuid, setgid, setregid, setresgid, setfsgid, setgroups, capget, capset,
    // Scheduling.
    sched_yield, sched_getaffinity, sched_setaffinity, sched_getparam, sched_setparam,
    sched_getscheduler, sched_setscheduler, sched_getattr, sched_setattr, sched_get_priority_max,
    sched_get_priority_min, sched_rr_get_interval, getpriority, setpriority, ioprio_get, ioprio_set,
    getcpu,
    // Signals and timers.
    rt_sigaction, rt_sigprocmask, rt_sigreturn, rt_sigpending, rt_sigtimedwait, rt_sigsuspend,
    rt_sigqueueinfo, rt_tgsigqueueinfo, sigaltstack, kill, tkill, tgkill, pidfd_send_signal, pause,
    restart_syscall, nanosleep, clock_nanosleep, alarm, getitimer, setitimer, timer_create,
    timer_settime, timer_gettime, timer_getoverrun, timer_delete,
    // Reading the host.
    time, gettimeofday, clock_gettime, clock_getres, adjtimex, clock_adjtime, uname, sysinfo,
    getrandom,
    // These need capabilities that no program holds, so they fail.
    mount, umount2, pivot_root, setns, sethostname, setdomainname, settimeofday, clock_settime,
    reboot, swapon, swapoff, acct, syslog, iopl, ioperm,
];

/// Programs probe these, and work without them. A filter cannot read the flags of `clone3`.
const PROBED_CALLS: &[Sysno] = &[io_uring_setup, io_setup, clone3, userfaultfd, mseal];

const MADV_GUARD_INSTALL: i32 = 102;
pub const F_SETSIG: i32 = 10;
pub const F_SETOWN_EX: i32 = 15;
pub const FIOSETOWN: i32 = 0x8901;
pub const SIOCSPGRP: i32 = 0x8902;
const PR_GET_AUXV: i32 = 0x4155_5856;
const PR_GET_MDWE: i32 = 66;
const PR_GET_MEMORY_MERGE: i32 = 68;
const PR_FUTEX_HASH: i32 = 78;

pub fn list_call_rules() -> Vec<CallRules> {
    let mut rules = vec![
        build_open_rules(openat, 2),
        build_open_rules(open, 1),
        build_mmap_rules(),
        build_setsockopt_rules(),
        build_fcntl_rules(),
        build_value_rules(ioctl, 1, Action::Allow, &[(&[FIOSETOWN, SIOCSPGRP], Action::Report)]),
        build_socket_rules(),
        build_madvise_rules(),
        build_clone_rules(),
        build_prctl_rules(),
        build_arch_prctl_rules(),
        // Without `MCL_FUTURE`, it only sets flags of mappings.
        build_value_rules(mlockall, 0, Action::Report, &[(&[libc::MCL_CURRENT], Action::Allow)]),
        build_value_rules(mbind, 2, Action::Report, &[(&[libc::MPOL_DEFAULT], Action::Allow)]),
    ];
    let denial = Action::Deny(libc::ENOSYS);
    rules.extend(PROBED_CALLS.iter().map(|call| build_value_rules(*call, 0, denial, &[])));
    rules
}

/// Returns the index of the argument that selects the operation of `call`, if one does.
pub fn get_operation_index(call: Sysno) -> Option<usize> {
    match call {
        prctl | arch_prctl | clone | unshare => Some(0),
        fcntl => Some(1),
        madvise => Some(2),
        _ => None,
    }
}

fn require_value(argument_index: u32, value: i32) -> Condition {
    Condition { argument_index, mask: u32::MAX, value: value as u32 }
}

fn build_value_rules(
    call: Sysno,
    argument_index: u32,
    default: Action,
    groups: &[(&[i32], Action)],
) -> CallRules {
    let cases = groups.iter().flat_map(|(values, action)| {
        values.iter().map(|value| (vec![require_value(argument_index, *value)], *action))
    });
    CallRules { call, cases: cases.collect(), default }
}

fn build_open_rules(call: Sysno, argument_index: u32) -> CallRules {
    let is_read_only =
        Condition { argument_index, mask: (WRITE_FLAGS | libc::O_DIRECT) as u32, value: 0 };
    CallRules { call, cases: vec![(vec![is_read_only], Action::Allow)], default: Action::Report }
}

/// A write through a shared mapping of a file leaves no trace, so a move must see the mapping.
fn build_mmap_rules() -> CallRules {
    let mask = (libc::MAP_SHARED | libc::MAP_ANONYMOUS) as u32;
    let is_shared_file = Condition { argument_index: 3, mask, value: libc::MAP_SHARED as u32 };
    CallRules {
        call: mmap,
        cases: vec![(vec![is_shared_file], Action::Report)],
        default: Action::Allow,
    }
}

fn build_fcntl_rules() -> CallRules {
    let reported = [libc::F_SETOWN, F_SETOWN_EX, F_SETSIG, libc::F_SETLEASE, libc::F_NOTIFY];
    let mut rules = build_value_rules(fcntl, 1, Action::Allow, &[(&reported, Action::Report)]);
    let is_direct =
        Condition { argument_index: 2, mask: libc::O_DIRECT as u32, value: libc::O_DIRECT as u32 };
    rules.cases.push((vec![require_value(1, libc::F_SETFL), is_direct], Action::Report));
    rules
}

/// Go probes for MPTCP. Its sockets, and those of SMC, would pass for TCP in a scan.
fn build_socket_rules() -> CallRules {
    const IPPROTO_SMC: i32 = 256;
    const AF_SMC: i32 = 43;
    let protocols = [libc::IPPROTO_MPTCP, IPPROTO_SMC];
    let mut rules = build_value_rules(
        socket,
        2,
        Action::Allow,
        &[(&protocols, Action::Deny(libc::EPROTONOSUPPORT))],
    );
    rules.cases.push((vec![require_value(0, AF_SMC)], Action::Deny(libc::EAFNOSUPPORT)));
    rules
}

fn build_setsockopt_rules() -> CallRules {
    let groups = [
        (FREQUENT_OPTIONS, Action::Allow),
        (STATELESS_OPTIONS, Action::Allow),
        (DENIED_OPTIONS, Action::Deny(libc::ENOPROTOOPT)),
    ];
    let cases = groups.into_iter().flat_map(|(options, action)| {
        options.iter().map(move |(level, name)| {
            (vec![require_value(2, *name), require_value(1, *level)], action)
        })
    });
    CallRules { call: setsockopt, cases: cases.collect(), default: Action::Report }
}

fn build_madvise_rules() -> CallRules {
    use libc::*;
    const MADV_COLLAPSE: i32 = 25;
    #[rustfmt::skip]
    let allowed = [
        MADV_DONTNEED, MADV_FREE, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTFORK, MADV_DOFORK,
        MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_REMOVE, MADV_MERGEABLE,
        MADV_UNMERGEABLE, MADV_DONTDUMP, MADV_DODUMP, MADV_WIPEONFORK, MADV_KEEPONFORK, MADV_COLD,
        MADV_PAGEOUT, MADV_POPULATE_READ, MADV_POPULATE_WRITE, MADV_DONTNEED_LOCKED, MADV_COLLAPSE,
    ];
    // Libraries pass invalid advice to detect emulators, and `MADV_GUARD_INSTALL` has a fallback.
    let denial = Action::Deny(EINVAL);
    let groups = [(&allowed[..], Action::Allow), (&[-1, self::MADV_GUARD_INSTALL], denial)];
    build_value_rules(Sysno::madvise, 2, Action::Report, &groups)
}

/// Allows a thread that shares everything, and a process that shares nothing after its `execve`.
fn build_clone_rules() -> CallRules {
    use libc::*;
    let optional = CLONE_SETTLS
        | CLONE_PARENT_SETTID
        | CLONE_CHILD_SETTID
        | CLONE_CHILD_CLEARTID
        | CLONE_SYSVSEM
        | CLONE_DETACHED
        | CLONE_PIDFD;
    let thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    // Go probes for pidfd support with a `vfork` child that has no exit signal and exits at once.
    let spawn = CLONE_VM | CLONE_VFORK;
    let cases = [thread, SIGCHLD, CLONE_VFORK | SIGCHLD, spawn | SIGCHLD, spawn].map(|flags| {
        let condition =
            Condition { argument_index: 0, mask: !optional as u32, value: flags as u32 };
        (vec![condition], Action::Allow)
    });
    CallRules { call: Sysno::clone, cases: cases.into(), default: Action::Report }
}

fn build_prctl_rules() -> CallRules {
    use libc::*;
    #[rustfmt::skip]
    let allowed = [
        PR_SET_NAME, PR_GET_NAME, PR_SET_PDEATHSIG, PR_GET_PDEATHSIG, PR_SET_DUMPABLE,
        PR_GET_DUMPABLE, PR_SET_KEEPCAPS, PR_GET_KEEPCAPS, PR_SET_TIMERSLACK, PR_GET_TIMERSLACK,
        PR_SET_CHILD_SUBREAPER, PR_GET_CHILD_SUBREAPER, PR_SET_THP_DISABLE, PR_GET_THP_DISABLE,
        PR_SET_NO_NEW_PRIVS, PR_GET_NO_NEW_PRIVS, PR_CAPBSET_READ, PR_GET_SECCOMP,
        PR_GET_SECUREBITS, PR_GET_TID_ADDRESS, PR_GET_TSC, PR_GET_TIMING, PR_MCE_KILL_GET,
        PR_GET_SPECULATION_CTRL, self::PR_GET_AUXV, self::PR_GET_MDWE, self::PR_GET_MEMORY_MERGE,
    ];
    // Names of anonymous mappings and the size of the futex hash table are hints.
    let groups =
        [(&allowed[..], Action::Allow), (&[PR_SET_VMA, self::PR_FUTEX_HASH], Action::Deny(EINVAL))];
    let mut rules = build_value_rules(Sysno::prctl, 0, Action::Report, &groups);
    for operation in [PR_CAP_AMBIENT_IS_SET, PR_CAP_AMBIENT_CLEAR_ALL] {
        let conditions = vec![require_value(0, PR_CAP_AMBIENT), require_value(1, operation)];
        rules.cases.push((conditions, Action::Allow));
    }
    rules
}

fn build_arch_prctl_rules() -> CallRules {
    // The FS and GS bases, `ARCH_GET_CPUID`, the AMX permission, and queries of shadow stacks.
    let allowed = [0x1001, 0x1002, 0x1003, 0x1004, 0x1011, 0x1021, 0x1022, 0x1023, 0x3001, 0x5005];
    build_value_rules(arch_prctl, 0, Action::Report, &[(&allowed, Action::Allow)])
}
