package latchkey.consensus;

import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.wire.Codec;

/** How a member answers a {@link Call}. */
sealed interface Reply {
  Codec<Reply> CODEC = Codec.of(Reply.class);

  ClassValue<Codec<?>> BODIES =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return Codec.of(type);
        }
      };

  /** An encoded record, of the type that the request is documented to give. */
  record Answered(byte[] body) implements Reply {}

  record Declined(Refusal refusal, String message) implements Reply {}

  record NotLeader() implements Reply {}

  @SuppressWarnings("unchecked") // The codec is the one for the body's own class.
  static Reply of(Object body, int level) {
    return new Answered(((Codec<Object>) BODIES.get(body.getClass())).encode(body, level));
  }

  static <T> T open(byte[] bytes, Class<T> type, int level) {
    return switch (CODEC.decode(bytes, level)) {
      case Answered(byte[] body) -> type.cast(BODIES.get(type).decode(body, level));
      case Declined(Refusal refusal, String message) -> throw new Refused(refusal, message);
      case NotLeader() -> throw new NotLeaderException();
    };
  }
}
