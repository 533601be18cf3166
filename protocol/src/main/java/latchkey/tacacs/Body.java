package latchkey.tacacs;

/** What a packet says, in the clear. */
public sealed interface Body
    permits AuthenticationStart,
        AuthenticationContinue,
        AuthenticationReply,
        AuthorizationRequest,
        AuthorizationReply,
        AccountingRequest,
        AccountingReply,
        Verbatim {
  /**
   * The body as it is sent, before obfuscation.
   *
   * @throws IllegalArgumentException if a field is longer than its length can say
   */
  byte[] encode();
}
