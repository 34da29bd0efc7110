(** What inserted rows add to an answer: the rules of Increments.java. A bag is how often it has each row. *)
Require Import List Arith Bool Lia.
Import ListNotations.

Section Increments.
  Context {L R K : Type}.

  (** Filters, projections and unnesting treat each row alone. So does any join with a constant right input. *)
  Theorem row_by_row_adds (step : L -> list R) before inserted :
    flat_map step (before ++ inserted) = flat_map step before ++ flat_map step inserted.
  Proof. apply flat_map_app. Qed.

  Variable matches : L -> R -> bool.

  Definition inner (left : L -> nat) (right : R -> nat) l r := if matches l r then left l * right r else 0.

  Theorem inner_join_adds left new_left right new_right l r :
    inner (fun l => left l + new_left l) (fun r => right r + new_right r) l r
    = inner left right l r + (inner new_left (fun r => right r + new_right r) l r + inner left new_right l r).
  Proof. unfold inner; destruct (matches l r); lia. Qed.

  Definition semi (left : L -> nat) right l := if existsb (matches l) right then left l else 0.
  Definition anti (left : L -> nat) right l := if existsb (matches l) right then 0 else left l.

  Theorem semi_join_adds left new_left right new_right l :
    semi (fun l => left l + new_left l) (right ++ new_right) l
    = semi left right l + (semi new_left (right ++ new_right) l + anti (semi left new_right) right l).
  Proof.
    unfold anti, semi; rewrite existsb_app.
    destruct (existsb (matches l) right), (existsb (matches l) new_right); simpl; lia.
  Qed.

  (** [passes] is a HAVING's condition on a group's rows. For a DISTINCT it is always true. *)
  Variables (has_key : K -> L -> bool) (passes : list L -> bool).

  Definition touched rows k := match filter (has_key k) rows with [] => false | _ => true end.
  Definition given rows k := touched rows k && passes (filter (has_key k) rows).

  Theorem keys_add before inserted k :
    (forall some more, passes some = true -> passes (some ++ more) = true) ->
    Nat.b2n (given (before ++ inserted) k)
    = Nat.b2n (given before k) + Nat.b2n (touched inserted k && given (before ++ inserted) k && negb (given before k)).
  Proof.
    intros Stays; unfold given, touched; rewrite filter_app.
    specialize (Stays (filter (has_key k) before) (filter (has_key k) inserted)).
    destruct (filter (has_key k) inserted) as [|new more].
    - rewrite app_nil_r; simpl; lia.
    - destruct (filter (has_key k) before) as [|old rest]; [simpl; now destruct (passes (new :: more))|].
      destruct (passes (old :: rest)); [now rewrite Stays|].
      now destruct (passes ((old :: rest) ++ new :: more)).
  Qed.
End Increments.

(** However commits are taken together, and wherever a client resumes, it has each row as often as the answer does. *)
Fixpoint sent (answer : nat -> nat) (from : nat) (steps : list nat) :=
  match steps with [] => 0 | step :: later => (answer (from + step) - answer from) + sent answer (from + step) later end.

Theorem steps_add_up answer steps : (forall a b, a <= b -> answer a <= answer b) ->
  forall from, answer from + sent answer from steps = answer (from + list_sum steps).
Proof.
  intros Grows; induction steps as [|step later IH]; intros from; simpl; [now rewrite !Nat.add_0_r|].
  rewrite (Nat.add_assoc from), <- IH; specialize (Grows from (from + step)); lia.
Qed.
