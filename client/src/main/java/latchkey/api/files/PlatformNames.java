package latchkey.api.files;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Knows platforms by the names that inventories and automation tools give them. */
public final class PlatformNames {
  private record Known(String platform, Pattern words) {}

  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^a-z0-9]+");

  private static final Pattern MAKER_OR_VERSION =
      Pattern.compile(
          "|cisco|arista|juniper|networks?|nokia|huawei|aruba|fortinet|paloalto|f5|os|v?[0-9]\\w*");

  private static final Pattern IOS_XR = Pattern.compile("\\bios ?e?xr");

  /** A version may touch a name. */
  private static final List<Known> KNOWN =
      List.of(
          known("", "apple|iphone|ipad|android|screenos|aireos|enterasys|srl|sr linux"),
          known("asa", "asav?"),
          known("sros", "sr ?os|timos"),
          known("vrp", "vrpv?|huawei$"),
          known("aoscx", "(aos|arubaos|aruba) ?cx"),
          known("fortios", "fortios|fortigate|fortinet$"),
          known("panos", "pan ?os|palo ?alto$"),
          known("bigip", "big ?ip|tmos|f5 (ltm|tmsh)"),
          known("iosxr", "(ios ?e?)?xr[vd]?"),
          known("nxos", "nx ?osv?|nexus"),
          known("ios", "ios( ?xe|v)?|xe|catalyst"),
          known("eos", "[cv]?eos|arista$"),
          known("junos", "v?junos(evolved)?|juniper$"),
          known(
              "linux",
              "linux|sonic|cumulus|ubuntu|debian|centos|rhel|red ?hat|fedora|rocky|almalinux|suse|sles"));

  private PlatformNames() {}

  /** Empty if the text names no platform, or more than one. */
  public static Optional<String> platformOf(String text) {
    String words = words(text);
    List<String> named =
        KNOWN.stream().filter(it -> it.words().matcher(words).find()).map(Known::platform).toList();
    boolean isXr = named.equals(List.of("iosxr", "ios")) && IOS_XR.matcher(words).find();
    return named.size() == 1 || isXr
        ? Optional.of(named.getFirst()).filter(it -> !it.isEmpty())
        : Optional.empty();
  }

  /** Whether the text holds nothing but this platform's names, its maker and a version. */
  static boolean namesOnly(String platform, String text) {
    return KNOWN.stream()
        .filter(it -> it.platform().equals(platform))
        .flatMap(it -> BETWEEN_WORDS.splitAsStream(it.words().matcher(words(text)).replaceAll(" ")))
        .allMatch(MAKER_OR_VERSION.asMatchPredicate());
  }

  /** Outside Arista's names, "(EOS)" means end of support. */
  private static String words(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    String name = lower.contains("arista") ? lower : lower.replace("(eos)", "");
    return BETWEEN_WORDS.matcher(name).replaceAll(" ").strip();
  }

  private static Known known(String platform, String words) {
    return new Known(
        platform, Pattern.compile("(^| )(cisco|arista|juniper)?(" + words + ")(?![a-z])"));
  }
}
