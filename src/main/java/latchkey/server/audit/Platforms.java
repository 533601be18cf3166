package latchkey.server.audit;

import java.util.function.Supplier;
import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.Platform;

/** Says by which platform's grammar a device's commands are masked. For any thread. */
public interface Platforms {
  /** Takes no sign for the start of a second command, and so masks the most. */
  Platform UNKNOWN = Platform.IOS;

  Platforms NONE = _ -> UNKNOWN;

  Platform of(String device);

  static Platforms in(Supplier<View> view) {
    return name -> {
      Device device = view.get().estate().devices().get(name);
      return device == null ? UNKNOWN : device.platform();
    };
  }
}
