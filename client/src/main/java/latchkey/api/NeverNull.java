package latchkey.api;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/** Reads a flag that may be left out, but whose null must not pass for false. */
public final class NeverNull extends ValueDeserializer<Boolean> {
  @Override
  public Boolean deserialize(JsonParser parser, DeserializationContext context) {
    return parser.currentToken().isBoolean() ? parser.getBooleanValue() : getNullValue(context);
  }

  @Override
  public Boolean getNullValue(DeserializationContext context) {
    return context.reportInputMismatch(boolean.class, "neither true nor false");
  }

  @Override
  public Boolean getAbsentValue(DeserializationContext context) {
    return false;
  }
}
