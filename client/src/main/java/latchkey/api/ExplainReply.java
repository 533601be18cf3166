package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the device will do with a command, and the rule that decides it.
 *
 * @param role the one that decided; absent if the user has none on the device
 * @param grants those that give the user that role there
 * @param rule its place in the role, from 1; absent if none matched
 * @param part what the rule was matched against; absent if no rule could ever permit the command
 * @param unsent true if the rule permits the command, but the device cannot be told so
 * @param notes what else bears on the answer, in words for an operator
 */
public record ExplainReply(
    boolean permit,
    @Nullable String role,
    List<String> grants,
    @Nullable Integer rule,
    @Nullable String pattern,
    @Nullable String part,
    List<String> notes,
    @Nullable Boolean unsent) {}
