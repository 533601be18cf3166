package latchkey.api.files;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Knows platforms by the names that inventories and automation tools give them. */
final class PlatformNames {
  private record Known(String platform, Pattern words) {}

  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^a-z0-9]+");

  /** The first that matches counts, so IOS XR comes before IOS. A version may touch a name. */
  private static final List<Known> KNOWN =
      List.of(
          known("", "apple|iphone|ipad|android|screenos|aireos|srl|sr linux"),
          known("asa", "asav?"),
          known("sros", "sr ?os|timos"),
          known("vrp", "vrpv?|huawei$"),
          known("aoscx", "(aos|arubaos|aruba) ?cx"),
          known("fortios", "fortios|fortigate|fortinet$"),
          known("panos", "pan ?os|palo ?alto$"),
          known("bigip", "big ?ip|tmos|f5 (ltm|tmsh)"),
          known("iosxr", "(ios ?)?xrv?"),
          known("nxos", "nx ?osv?|nexus"),
          known("ios", "ios( ?xe|v)?|xe|catalyst"),
          known("eos", "[cv]?eos|arista$"),
          known("junos", "v?junos(evolved)?|juniper$"),
          known(
              "linux",
              "linux|sonic|cumulus|ubuntu|debian|centos|rhel|red ?hat|fedora|rocky|almalinux|suse|sles"));

  private PlatformNames() {}

  static Optional<String> platformOf(String text) {
    String words = BETWEEN_WORDS.matcher(text.toLowerCase(Locale.ROOT)).replaceAll(" ").strip();
    return KNOWN.stream()
        .filter(it -> it.words().matcher(words).find())
        .findFirst()
        .map(Known::platform)
        .filter(it -> !it.isEmpty());
  }

  private static Known known(String platform, String words) {
    return new Known(
        platform, Pattern.compile("(^| )(cisco|arista|juniper)?(" + words + ")(?![a-z])"));
  }
}
