(** Some real aggregates. They show that the premises about groupings can be met, and let Coq run the rules. *)
From Tideline Require Export Bounds.
Local Open Scope Z_scope.

Inductive function := COUNT | SUM | MIN | MAX.
Record call := Call { called : function; argument : nat }.

Definition operation (f : function) : Z -> Z -> Z :=
  match f with COUNT | SUM => Z.add | MIN => Z.min | MAX => Z.max end.

Definition combined (f : function) (a b : value) : value :=
  match a, b with Some x, Some y => Some (operation f x y) | None, v | v, None => v end.

Definition lifted (c : call) (r : row) : value :=
  match called c, nth (argument c) r None with COUNT, Some _ => Some 1 | _, v => v end.

Definition shown (f : function) (v : value) : value := match f with COUNT => Some (number v) | _ => v end.

Lemma combined_associative f a b c : combined f (combined f a b) c = combined f a (combined f b c).
Proof. destruct a, b, c, f; simpl; f_equal; lia. Qed.

Lemma combined_commutative f a b : combined f a b = combined f b a.
Proof. destruct a, b, f; simpl; f_equal; lia. Qed.

Definition no_calls : aggregate.
Proof. refine {| state := unit; empty := tt; lift := fun _ => tt; merge := fun _ _ => tt; finalize := fun _ => [] |}; now intros []. Defined.

Definition and_call (c : call) (others : aggregate) : aggregate.
Proof.
  refine {| state := value * state others;
            empty := (None, empty others);
            lift := fun r => (lifted c r, lift others r);
            merge := fun a b => (combined (called c) (fst a) (fst b), merge others (snd a) (snd b));
            finalize := fun a => shown (called c) (fst a) :: finalize others (snd a) |}.
  - intros; simpl; now rewrite combined_associative, associative.
  - intros; now rewrite combined_commutative, commutative.
  - intros []; simpl; now rewrite identity.
Defined.

Definition all_calls : list call -> aggregate := fold_right and_call no_calls.
Definition folded (c : call) : bag -> value := fold_right (fun r => combined (called c) (lifted c r)) None.
Definition result (rows : bag) (c : call) : value := shown (called c) (folded c rows).

Definition group_by (keys : list nat) (calls : list call) (o : output) : grouping := {|
  key := fun r => map (fun column => nth column r None) keys;
  given := match keys with [] => [[]] | _ => [] end;
  aggregates := all_calls calls;
  gives := o;
|}.

Lemma total_by_call c others rows : total (and_call c others) rows = (folded c rows, total others rows).
Proof. induction rows as [|r rows IH]; [easy|]; change (total ?a (r :: rows)) with (merge a (lift a r) (total a rows)); now rewrite IH. Qed.

Lemma results calls rows : finalize _ (total (all_calls calls) rows) = map (result rows) calls.
Proof. induction calls as [|c calls IH]; [easy|]; cbn [all_calls fold_right]; rewrite total_by_call; simpl; now rewrite <- IH. Qed.

Section GroupBy.
  Variables (keys : list nat) (calls : list call) (o : output).
  Let g := group_by keys calls o.

  Definition call_at (position : nat) : option call :=
    if (position <? length keys)%nat then None else nth_error calls (position - length keys).

  Lemma column_at position r rows :
    column g position (key g r) rows = match call_at position with Some c => result rows c | None => nth position (key g r) None end.
  Proof.
    unfold column, group_row, call_at; simpl; rewrite results.
    destruct (Nat.ltb_spec position (length keys)); [now rewrite app_nth1 by now rewrite map_length|].
    rewrite app_nth2, map_length by now rewrite map_length.
    destruct (nth_error calls _) eqn:Found; [now apply nth_error_nth, map_nth_error|].
    apply nth_error_None in Found; now rewrite !nth_overflow by now rewrite map_length.
  Qed.

  Definition known_motion (position : nat) : motion :=
    match option_map called (call_at position) with
    | None => FIXED
    | Some (COUNT | MAX) => RISING
    | Some MIN => FALLING
    | Some SUM => UNKNOWN
    end.

  Theorem built_ins_move position input : column_moves g position (known_motion position) input.
  Proof.
    intros r rows _; rewrite !column_at; unfold known_motion; destruct (call_at position) as [c|]; [|easy].
    unfold result; simpl; unfold lifted; destruct (called c), (nth _ r None), (folded c rows); cbn -[Z.add]; lia.
  Qed.

  Theorem sums_add position summed least :
    call_at position = Some (Call SUM summed) -> column_sums g position {| summed := summed; least := least |}.
  Proof.
    intros Sum r rows x; rewrite !column_at, Sum; unfold result; simpl; intros ->.
    unfold lifted; simpl; destruct (nth summed r None); simpl; f_equal; lia.
  Qed.

  (** Whether a row falls short of each of a group's values, or ties with it. *)
  Fixpoint falls_short (some : list call) (values : row) (r : row) : bool :=
    match some, values with
    | [], _ => true
    | c :: others, best :: rest =>
        match nth (argument c) r None, best with
        | None, _ => true
        | Some x, Some y => match called c with MAX => x <=? y | _ => y <=? x end
        | Some _, None => false
        end && falls_short others rest r
    | _, [] => false
    end.

  Definition extremes_unbeaten (so_far : row) : row -> bool := falls_short calls (skipn (length keys) so_far).
  Definition is_extreme (c : call) : bool := match called c with MIN | MAX => true | _ => false end.

  Theorem extremes_are_unbeaten r rows :
    forallb is_extreme calls = true -> extremes_unbeaten (group_row g (key g r) rows) r = true ->
    total (all_calls calls) (r :: rows) = total (all_calls calls) rows.
  Proof.
    unfold extremes_unbeaten, group_row; simpl key; simpl aggregates.
    rewrite results, skipn_app, skipn_all2, map_length, Nat.sub_diag by (now rewrite map_length); clear g.
    induction calls as [|c others IH]; [now destruct (total _ rows)|].
    cbn [all_calls fold_right]; rewrite !total_by_call; intros [Extreme Extremes]%andb_prop [Short Shorter]%andb_prop.
    f_equal; [|now apply IH]; revert Extreme Short; unfold is_extreme, result; simpl; unfold lifted.
    destruct (called c), (nth _ r None), (folded c rows); simpl; try easy; intros _ ?%Z.leb_le; f_equal; lia.
  Qed.
End GroupBy.
