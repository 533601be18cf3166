package latchkey.cli;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;

/** Draws a QR code with terminal colours. */
final class QrCode {
  /** Both colours are set, since many scanners cannot read the negative that a dark theme gives. */
  private static final String BLACK_ON_WHITE = "\033[30;107m";

  private static final String PLAIN = "\033[0m";

  /** A character is two modules high. The index has 1 for a dark top, and 2 for a dark bottom. */
  private static final String HALVES = " ▀▄█";

  private QrCode() {}

  static String forTerminal(String text) {
    BitMatrix modules;
    try {
      modules = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0);
    } catch (WriterException e) {
      throw new IllegalArgumentException("the text is too long for a QR code", e);
    }
    var drawing = new StringBuilder();
    for (int y = 0; y < modules.getHeight(); y += 2) {
      drawing.append(BLACK_ON_WHITE);
      for (int x = 0; x < modules.getWidth(); x++) {
        boolean bottom = y + 1 < modules.getHeight() && modules.get(x, y + 1);
        drawing.append(HALVES.charAt((modules.get(x, y) ? 1 : 0) + (bottom ? 2 : 0)));
      }
      drawing.append(PLAIN).append('\n');
    }
    return drawing.toString();
  }
}
