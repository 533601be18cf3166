package latchkey.drill.check;

import latchkey.drill.history.Exchange;

/** What a request depends on besides its server, and so which faults can fail it. */
enum Need {
  /** An authorization. Whatever else fails, its server must say no in time. */
  LINE,
  /** A mint. */
  NEW_TOKEN,
  /** A redemption. Only the store may refuse it. */
  RECEIPT,
  /** A job's sign-in. */
  LEASE,
  /** A code sign-in or a change. */
  DIRECTORY,
  /** A command record. */
  AUDIT,
  /** A start or stop record. It is judged as {@link #AUDIT} is. */
  COUNT;

  static Need of(Exchange exchange) {
    return switch (exchange.kind()) {
      case LOOK_UP, EXEC, COMMAND, PROBE -> LINE;
      case REDEEM, RESEND, REUSE -> RECEIPT;
      case COMMAND_RECORD -> AUDIT;
      case START_RECORD, STOP_RECORD -> COUNT;
    };
  }

  boolean isRecord() {
    return this == AUDIT || this == COUNT;
  }

  boolean isLogin() {
    return this == NEW_TOKEN || this == RECEIPT;
  }
}
