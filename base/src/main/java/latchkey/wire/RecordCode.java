package latchkey.wire;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Makes a class that writes and reads one record type as code written by hand would: with direct
 * calls of its accessors and its constructor. journal/a-cheaper-login.md compares it with
 * reflection.
 */
final class RecordCode {
  private static final ClassDesc SHAPE = describe(Shape.class);
  private static final ClassDesc SHAPES = SHAPE.arrayType();
  private static final ClassDesc SINK = describe(Sink.class);
  private static final ClassDesc SOURCE = describe(Source.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, SINK, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, SOURCE);
  private static final MethodTypeDesc ZERO = MethodTypeDesc.of(CD_Object);
  private static final String FIELD = "shapes";

  private final ClassDesc record;
  private final ClassDesc self;
  private final RecordComponent[] components;
  private final ClassDesc[] types;
  private final Shape[] shapes;

  private RecordCode(Class<?> type) {
    record = describe(type);
    self = ClassDesc.of(type.getName() + "$Code");
    components = type.getRecordComponents();
    types = Arrays.stream(components).map(it -> describe(it.getType())).toArray(ClassDesc[]::new);
    shapes = Arrays.stream(components).map(Shape::ofComponent).toArray(Shape[]::new);
  }

  /** The class joins the record's nest, since many records are private. */
  static Shape of(Class<?> type) {
    var code = new RecordCode(type);
    byte[] bytes = ClassFile.of().build(code.self, code::addMembers);
    try {
      Class<?> made =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass();
      return (Shape) made.getConstructor(Shape[].class).newInstance((Object) code.shapes);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot encode " + type, e);
    }
  }

  private void addMembers(ClassBuilder made) {
    made.withFlags(ACC_PUBLIC | ACC_FINAL)
        .withInterfaceSymbols(SHAPE)
        .withField(FIELD, SHAPES, ACC_PRIVATE | ACC_FINAL)
        .withMethodBody(
            INIT_NAME, MethodTypeDesc.of(CD_void, SHAPES), ACC_PUBLIC, this::constructor)
        .withMethodBody("write", WRITE, ACC_PUBLIC, this::write)
        .withMethodBody("read", READ, ACC_PUBLIC, code -> build(code, at -> read(code, at)))
        .withMethodBody("zero", ZERO, ACC_PUBLIC, code -> build(code, at -> zero(code, at)));
  }

  private void constructor(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    code.aload(0).aload(1).putfield(self, FIELD, SHAPES).return_();
  }

  /** {@code sink.number(value.x()); shapes[1].write(sink, value.y()); ...} */
  private void write(CodeBuilder code) {
    code.aload(2).checkcast(record).astore(2);
    for (int at = 0; at < components.length; at++) {
      if (shapes[at] instanceof Scalar scalar) {
        loadSinkAndComponent(code, at);
        code.invokevirtual(SINK, scalar.method, MethodTypeDesc.of(CD_void, types[at]));
      } else {
        loadShape(code, at);
        loadSinkAndComponent(code, at);
        if (types[at].isPrimitive()) {
          code.invokestatic(boxOf(at), "valueOf", MethodTypeDesc.of(boxOf(at), types[at]));
        }
        code.invokeinterface(SHAPE, "write", WRITE);
      }
    }
    code.return_();
  }

  /**
   * {@code return new Type(source.number(), (Y) shapes[1].read(source), ...)}, or the same of
   * zeros.
   */
  private void build(CodeBuilder code, IntConsumer loadComponent) {
    code.new_(record).dup();
    for (int at = 0; at < components.length; at++) {
      loadComponent.accept(at);
    }
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private void read(CodeBuilder code, int at) {
    if (shapes[at] instanceof Scalar scalar) {
      code.aload(1).invokevirtual(SOURCE, scalar.method, MethodTypeDesc.of(types[at]));
    } else {
      loadShape(code, at);
      code.aload(1).invokeinterface(SHAPE, "read", READ);
      cast(code, at);
    }
  }

  private void zero(CodeBuilder code, int at) {
    loadShape(code, at);
    code.invokeinterface(SHAPE, "zero", ZERO);
    cast(code, at);
  }

  private void loadShape(CodeBuilder code, int at) {
    code.aload(0).getfield(self, FIELD, SHAPES).loadConstant(at).aaload();
  }

  private void loadSinkAndComponent(CodeBuilder code, int at) {
    code.aload(1)
        .aload(2)
        .invokevirtual(record, components[at].getName(), MethodTypeDesc.of(types[at]));
  }

  private void cast(CodeBuilder code, int at) {
    code.checkcast(boxOf(at));
    if (types[at].isPrimitive()) {
      code.invokevirtual(
          boxOf(at), types[at].displayName() + "Value", MethodTypeDesc.of(types[at]));
    }
  }

  /** The component's own type, unless that is a primitive one. */
  private ClassDesc boxOf(int at) {
    return describe(MethodType.methodType(components[at].getType()).wrap().returnType());
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
