package latchkey.drill.report;

import java.util.Locale;

/** Fills HTML and SVG templates. Every text put in is escaped, so none can become markup. */
final class Markup {
  private final StringBuilder out = new StringBuilder();

  /** Appends {@code template} with each {@code {}} replaced by the next value. */
  Markup add(String template, Object... values) {
    int from = 0;
    for (var value : values) {
      int hole = template.indexOf("{}", from);
      out.append(template, from, hole).append(escaped(value));
      from = hole + 2;
    }
    out.append(template, from, template.length());
    return this;
  }

  private static String escaped(Object value) {
    if (value instanceof Double number) {
      return String.format(Locale.ROOT, "%.1f", number);
    }
    return value
        .toString()
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }

  @Override
  public String toString() {
    return out.toString();
  }
}
