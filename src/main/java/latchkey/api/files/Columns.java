package latchkey.api.files;

import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What the columns of an inventory mean: our own field names, and those of a NetBox export. */
final class Columns {
  private static final Pattern NOT_IN_NAMES = Pattern.compile("[^a-z0-9]");
  private static final Pattern NOT_IN_GROUPS = Pattern.compile("[^\\p{L}0-9._-]+");
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
  private static final Pattern BETWEEN_GROUPS = Pattern.compile("[,;|\\s]+");
  private static final Pattern BETWEEN_TAGS = Pattern.compile("\\s*,\\s*");
  private static final Pattern VENDOR = Pattern.compile("^(cisco|arista|juniper)");

  /** The columns that are read as they stand, by their names without punctuation. */
  private static final Map<String, String> VERBATIM =
      Map.of(
          "name",
          "name",
          "secret",
          "secret",
          "secondsecret",
          "second_secret",
          "disconnectport",
          "disconnect_port",
          "changesecretby",
          "change_secret_by");

  /** NetBox gives an address with the mask of its subnet, which is not the device's own. */
  private static final List<String> INTERFACE_ADDRESSES =
      List.of("ipaddress", "primaryip", "ipv4address", "primaryip4", "ipv6address", "primaryip6");

  private static final List<String> GROUPED_BY = List.of("role", "site");

  private final List<String> names;

  private Columns(List<String> names) {
    this.names = names;
  }

  /** Null unless this row is a header. */
  static @Nullable Columns in(List<String> row) {
    List<String> names = row.stream().map(Columns::squeezed).toList();
    boolean hasAddress =
        names.contains("address") || !Collections.disjoint(names, INTERFACE_ADDRESSES);
    return names.contains("name") && hasAddress ? new Columns(names) : null;
  }

  int count() {
    return names.size();
  }

  List<String> faults() {
    return names.stream()
        .filter(name -> !name.isEmpty() && Collections.frequency(names, name) > 1)
        .distinct()
        .map(name -> "The header has two columns named '" + name + "'.")
        .toList();
  }

  ObjectNode device(List<String> row) {
    ObjectNode device = JsonNodeFactory.instance.objectNode();
    VERBATIM.forEach(
        (column, field) -> cell(row, column).ifPresent(text -> device.put(field, text)));
    address(row).ifPresent(address -> device.put("address", address));
    cell(row, "platform").ifPresent(text -> device.put("platform", platform(text)));
    cell(row, "region").ifPresent(text -> device.put("region", slug(text)));
    cell(row, "requiremessageauthenticator")
        .ifPresent(text -> device.put("require_message_authenticator", truth(text)));
    cell(row, "nofallback").ifPresent(text -> device.put("no_fallback", truth(text)));
    var groups = device.putArray("groups");
    cell(row, "groups").stream().flatMap(BETWEEN_GROUPS::splitAsStream).forEach(groups::add);
    cell(row, "tags").stream()
        .flatMap(BETWEEN_TAGS::splitAsStream)
        .map(Columns::slug)
        .forEach(groups::add);
    for (String column : GROUPED_BY) {
      cell(row, column).ifPresent(text -> groups.add(column + "-" + slug(text)));
    }
    return device;
  }

  private Optional<String> address(List<String> row) {
    return cell(row, "address")
        .or(
            () ->
                INTERFACE_ADDRESSES.stream()
                    .flatMap(column -> cell(row, column).stream())
                    .findFirst()
                    .map(address -> address.split("/", 2)[0]));
  }

  private Optional<String> cell(List<String> row, String column) {
    int at = names.indexOf(column);
    return at < 0 || at >= row.size() || row.get(at).isEmpty()
        ? Optional.empty()
        : Optional.of(row.get(at));
  }

  private static String platform(String text) {
    String name = VENDOR.matcher(squeezed(text)).replaceFirst("");
    return switch (name) {
      case "iosxe", "xe" -> "ios";
      case "xr" -> "iosxr";
      case "sonic" -> "linux";
      default -> name.isEmpty() ? text : name;
    };
  }

  private static String truth(String text) {
    return switch (squeezed(text)) {
      case "yes", "true", "1" -> "true";
      case "no", "false", "0" -> "false";
      default -> text;
    };
  }

  private static String slug(String text) {
    String plain = ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    return NOT_IN_GROUPS
        .matcher(plain.toLowerCase(Locale.ROOT))
        .replaceAll(" ")
        .strip()
        .replace(' ', '-');
  }

  private static String squeezed(String text) {
    return NOT_IN_NAMES.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
