package latchkey.wire;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Some state that no longer changes, which another thread may write out. */
public interface FrozenPart {
  /** {@code level} is the feature level that the state had when it was frozen. */
  void writeTo(DataOutputStream out, int level) throws IOException;

  /** Writes nothing at a level that lacks the feature. */
  default FrozenPart onlyWith(Feature feature) {
    return (out, level) -> {
      if (feature.isOnAt(level)) {
        writeTo(out, level);
      }
    };
  }

  /** The values as they are now. They must be immutable. */
  static <T> FrozenPart of(Codec<T> codec, Collection<? extends T> values) {
    List<T> copy = new ArrayList<>(values);
    return (out, level) -> codec.writeAll(copy, out, level);
  }

  static FrozenPart ofLongs(long... values) {
    return (out, _) -> {
      for (long value : values) {
        out.writeLong(value);
      }
    };
  }

  static FrozenPart all(FrozenPart... parts) {
    return (out, level) -> {
      for (FrozenPart part : parts) {
        part.writeTo(out, level);
      }
    };
  }
}
