package latchkey.linux;

/** The system calls in use, with their numbers on x86-64 and on 64-bit Arm. */
enum Call {
  READ(0, 63),
  WRITE(1, 64),
  CLOSE(3, 57),
  RT_SIGACTION(13, 134),
  SOCKET(41, 198),
  CONNECT(42, 203),
  SENDTO(44, 206),
  RECVFROM(45, 207),
  SENDMSG(46, 211),
  RECVMSG(47, 212),
  SHUTDOWN(48, 210),
  BIND(49, 200),
  LISTEN(50, 201),
  GETSOCKNAME(51, 204),
  SETSOCKOPT(54, 208),
  GETSOCKOPT(55, 209),
  KILL(62, 129),
  FCNTL(72, 25),
  GETRLIMIT(97, 163),
  SETSID(112, 157),
  GETSID(124, 156),
  GETPRIORITY(140, 141),
  SETPRIORITY(141, 140),
  CLOCK_GETTIME(228, 113),
  EPOLL_CTL(233, 21),
  EPOLL_PWAIT(281, 22),
  OPENAT(257, 56),
  PPOLL(271, 73),
  ACCEPT4(288, 242),
  EVENTFD2(290, 19),
  EPOLL_CREATE1(291, 20),
  MEMFD_CREATE(319, 279),
  IO_URING_SETUP(425, 425),
  IO_URING_ENTER(426, 426),
  EPOLL_PWAIT2(441, 441);

  final long number;

  Call(int x86, int arm) {
    number = Linux.X86 ? x86 : arm;
  }
}
