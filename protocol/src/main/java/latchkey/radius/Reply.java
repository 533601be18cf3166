package latchkey.radius;

import java.util.List;

/** A decision, before it is signed. */
public record Reply(Code code, List<Attribute> attributes) {
  static final Reply RECORDED = new Reply(Code.ACCOUNTING_RESPONSE, List.of());

  public static Reply accept(List<Attribute> attributes) {
    return new Reply(Code.ACCESS_ACCEPT, attributes);
  }

  public static Reply reject(String message) {
    return new Reply(Code.ACCESS_REJECT, List.of(Attribute.text(Attribute.REPLY_MESSAGE, message)));
  }
}
