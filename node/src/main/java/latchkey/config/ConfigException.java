package latchkey.config;

/** A file says something that cannot be used. The message starts with its name and line. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ConfigException(String place, String problem) {
    super(place + ": " + problem);
  }
}
