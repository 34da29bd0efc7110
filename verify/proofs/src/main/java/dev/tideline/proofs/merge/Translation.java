package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.term.Opcode;
import dev.tideline.algebra.term.Term;
import java.util.List;

/** Terms as Z3 bit-vectors, given the words that they read. The twin of the kernel compiler. */
record Translation(Context z3, List<BitVecExpr> left, List<BitVecExpr> right, List<BitVecExpr> inputs) {
    BitVecExpr of(Term term) {
        return switch (term) {
            case Term.Constant constant -> z3.mkBV(constant.value(), 64);
            case Term.Left word -> left.get(word.word());
            case Term.Right word -> right.get(word.word());
            case Term.Input word -> inputs.get(word.word());
            case Term.Apply apply -> apply(apply.operator(), of(apply.left()), of(apply.right()));
            case Term.IfLess choice ->
                (BitVecExpr) z3.mkITE(
                        z3.mkBVSLT(of(choice.left()), of(choice.right())), of(choice.then()), of(choice.otherwise()));
        };
    }

    private BitVecExpr apply(Opcode operator, BitVecExpr a, BitVecExpr b) {
        return switch (operator) {
            case ADD -> z3.mkBVAdd(a, b);
            case SUBTRACT -> z3.mkBVSub(a, b);
            case MULTIPLY -> z3.mkExtract(63, 0, product(a, b));
            case MULTIPLY_HIGH -> z3.mkExtract(127, 64, product(a, b));
            case AND -> z3.mkBVAND(a, b);
            case OR -> z3.mkBVOR(a, b);
            case XOR -> z3.mkBVXOR(a, b);
            case SHIFT_LEFT -> z3.mkBVSHL(a, distance(b));
            case SHIFT_RIGHT -> z3.mkBVASHR(a, distance(b));
            case SHIFT_RIGHT_UNSIGNED -> z3.mkBVLSHR(a, distance(b));
            case MAX -> (BitVecExpr) z3.mkITE(z3.mkBVSLT(a, b), b, a);
        };
    }

    private BitVecExpr product(BitVecExpr a, BitVecExpr b) {
        return z3.mkBVMul(z3.mkSignExt(64, a), z3.mkSignExt(64, b));
    }

    private BitVecExpr distance(BitVecExpr word) {
        return z3.mkBVAND(word, z3.mkBV(63, 64));
    }
}
