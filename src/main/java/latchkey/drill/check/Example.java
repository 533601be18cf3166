package latchkey.drill.check;

import java.util.List;

/**
 * One wrong or missing answer.
 *
 * @param context the request, its session and line, and the marks and faults around it
 */
public record Example(String what, List<String> context) {}
