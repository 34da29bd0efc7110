(** The arithmetic behind Monotonic.java. Each function here is one that [Ordered] accepts, and by which a range can be mapped.
    A decimal is a count of its least unit, a date of days, and a timestamp of microseconds. *)
From Tideline Require Import Thresholds.
Local Open Scope Z_scope.

Definition ordered (f : Z -> Z) : Prop := forall x y, x <= y -> f x <= f y.

Theorem orders_compose f g : ordered f -> ordered g -> ordered (fun x => f (g x)).
Proof. unfold ordered; auto. Qed.

(** A constant added to a number, or a fixed interval to a time. *)
Theorem shifts_keep_order c : ordered (fun x => x + c).
Proof. intros x y; lia. Qed.

Theorem scaling_keeps_order c : 0 <= c -> ordered (fun x => x * c).
Proof. intros C x y; nia. Qed.

(** FLOOR, a timestamp's date, and date_trunc to a unit of fixed length. *)
Theorem floors_keep_order unit : 0 < unit -> ordered (fun x => x / unit).
Proof. intros U x y; now apply Z.div_le_mono. Qed.

Theorem ceilings_keep_order unit : 0 < unit -> ordered (fun x => - (- x / unit)).
Proof. intros U x y L; pose proof (Z.div_le_mono (- y) (- x) unit U); lia. Qed.

(** TRUNC, and the division of integers, which round towards zero. *)
Theorem quotients_keep_order unit : 0 < unit -> ordered (fun x => Z.quot x unit).
Proof. intros U x y; now apply Z.quot_le_mono. Qed.

(** ROUND, casts and the division of decimals, which round half away from zero. *)
Theorem rounding_keeps_order unit : 0 < unit -> ordered (fun x => Z.quot (2 * x + Z.sgn x * unit) (2 * unit)).
Proof.
  intros U x y L; apply Z.quot_le_mono; [lia|].
  assert (Z.sgn x <= Z.sgn y) by lia; nia.
Qed.

(** Months, years and centuries: whatever their lengths, a later time never lies in an earlier period. *)
Theorem periods_keep_order (start period : Z -> Z) :
  ordered start -> (forall t, start (period t) <= t < start (period t + 1)) -> ordered period.
Proof.
  intros Starts Within x y L; pose proof (Within x); pose proof (Within y).
  pose proof (Starts (period y + 1) (period x)); lia.
Qed.

(** Text compares field by field. That is the order of the whole, so long as the later field fits its width. *)
Theorem fields_keep_order width a b a' b' :
  0 <= b < width -> 0 <= b' < width -> a * width + b <= a' * width + b' -> a < a' \/ a = a' /\ b <= b'.
Proof. intros; destruct (Z.lt_trichotomy a a') as [?|[?|?]]; [auto | subst; lia | nia]. Qed.

(** DropDefaults.java: a default that fails a test may be left out. *)
Theorem failing_defaults_drop (test : Z -> bool) (default : Z) (v : value) :
  test default = false ->
  test (match v with Some x => x | None => default end) = true <-> option_map test v = Some true.
Proof. destruct v; simpl; intuition congruence. Qed.
