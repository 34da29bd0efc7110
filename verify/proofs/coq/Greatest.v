(** GREATEST and LEAST skip NULLs. So each keeps only the direction in which a new value can move it. *)
From Tideline Require Export Thresholds.
Local Open Scope Z_scope.

Definition skipping_nulls (pick : Z -> Z -> Z) (a b : value) : value :=
  match a, b with Some x, Some y => Some (pick x y) | None, _ => b | _, None => a end.

Theorem greatest_rises m n a a' b b' :
  add RISING (add m n) = RISING -> moves m a a' -> moves n b b' ->
  moves RISING (skipping_nulls Z.max a b) (skipping_nulls Z.max a' b').
Proof. destruct m, n; try discriminate; by_cases. Qed.

Theorem least_falls m n a a' b b' :
  add FALLING (add m n) = FALLING -> moves m a a' -> moves n b b' ->
  moves FALLING (skipping_nulls Z.min a b) (skipping_nulls Z.min a' b').
Proof. destruct m, n; try discriminate; by_cases. Qed.

(** The other way round it turns back: least(max(x), 100) is 100 until the first x comes. *)
Example least_of_rising_falls :
  moves RISING None (Some 1) /\ ~ moves RISING (skipping_nulls Z.min None (Some 100)) (skipping_nulls Z.min (Some 1) (Some 100)).
Proof. simpl; lia. Qed.

(** On finite doubles a difference is exact and then rounded, which keeps order. *)
Theorem rounded_spread_rises (round : Z -> Z) high high' low low' :
  (forall x y, x <= y -> round x <= round y) -> moves RISING high high' -> moves FALLING low low' ->
  moves RISING (strict (fun x y => round (x - y)) high low) (strict (fun x y => round (x - y)) high' low').
Proof. intros Ordered; by_cases; apply Ordered; lia. Qed.
